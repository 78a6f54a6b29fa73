package io.puffinwal.protocol.metadatalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class EntryFormat4Test {
  private static final MetadataEntry FORMAT_3_ENTRY =
      MetadataEntry.NONE.startEpoch(1, 1, 0, 0).startEpoch(2, 3, 5, 0);
  private static final MetadataEntry ENTRY =
      FORMAT_3_ENTRY
          .startEpoch(3, 5, 7, 3, 0, new Opening(1_800_000_000_000L, "blue"))
          .startEpoch(4, 7, 8, 4, 0, new Opening(1_799_999_999_000L, "grün"))
          .startEpoch(5, -1, 9, 5, 0, new Opening(1_800_000_002_000L, "blue"))
          .raiseTimestamp(1_800_000_003_000L)
          .startEpoch(6, -1, 10, 6, 0, new Opening(1_800_000_004_000L, ""));

  @Test
  void keepsItsStoredBytes() {
    String storedHex =
        "0400060a000000060100000005020000000000000001010000000202000000000000000301808080c00400000102000000000000000501808080c00400000102000000000000000701ffffffbf0500000102ffffffffffffffff01ffffffbf0500000000ffffffffffffffffc0fee285e3680000b8b7f1c2b134000005010005000000000100020000000100010080c0e285e3680104626c756501000100cf0f02056772c3bc6e01000100f02e01";
    assertThat(HexFormat.of().formatHex(MetadataEntryCodec.encode(ENTRY))).isEqualTo(storedHex);
    assertThat(MetadataEntryCodec.decode(HexFormat.of().parseHex(storedHex))).isEqualTo(ENTRY);
  }

  @Test
  void archiveKeepsTheOpenings() {
    Archive.Content content = ENTRY.selectContent(5);
    assertThat(
            MetadataEntryCodec.decodeArchive(
                content.createReference(6, 0), MetadataEntryCodec.encodeArchive(content)))
        .isEqualTo(content);
  }

  @Test
  void writesFormat3UnlessAnOpeningIsKnown() {
    assertThat(MetadataEntryCodec.encode(FORMAT_3_ENTRY)).startsWith(3);
    assertThat(MetadataEntryCodec.encodeArchive(ENTRY.selectContent(2))).startsWith(3);
  }
}
