package io.puffinwal.console;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Rows of text that {@link #toString} renders in aligned columns. Not thread-safe. */
public final class Table {
  private static final int COLUMN_GAP = 2;

  private final List<List<String>> rows = new ArrayList<>();

  /** Creates a table. Without {@code headers}, it has no header row. */
  public Table(String... headers) {
    if (headers.length > 0) {
      rows.add(List.of(headers));
    }
  }

  public Table addRow(Object... cells) {
    rows.add(Arrays.stream(cells).map(String::valueOf).toList());
    return this;
  }

  /** Returns the rows, each terminated by a newline. */
  @Override
  public String toString() {
    int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
    for (List<String> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    var text = new StringBuilder();
    for (List<String> row : rows) {
      int paddingLength = 0;
      for (int column = 0; column < row.size(); column++) {
        String cell = row.get(column);
        // A row ends without padding, but a name keeps its own trailing spaces.
        if (!cell.isEmpty()) {
          text.repeat(' ', paddingLength).append(cell);
          paddingLength = 0;
        }
        paddingLength += widths[column] - cell.length() + COLUMN_GAP;
      }
      text.append('\n');
    }
    return text.toString();
  }
}
