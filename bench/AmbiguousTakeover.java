import io.puffinwal.client.LogDescription;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.Hello;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.TrafficClass;

static final int RECORDS_PER_LOG = 64;

/**
 * Times the takeover of args[0] logs whose last 64 records of args[1] bytes reached only the first
 * of three local nodes. args[2] is the pid of the second node, and args[3] that of the third, which
 * stays paused, so that the successor must copy every record.
 */
void main(String[] args) throws Exception {
  int logCount = Integer.parseInt(args[0]);
  var payloads = Collections.nCopies(RECORDS_PER_LOG, new byte[Integer.parseInt(args[1])]);
  String endpoints = System.getenv("PUFFIN_ENDPOINTS");
  String[] address = endpoints.split("[:,]");
  try (var successor = PuffinClient.createBuilder(endpoints).build();
      var socket = new Socket(address[0], Integer.parseInt(address[1]))) {
    callForAllLogs(logCount, successor::openWriter).forEach(LogWriter::close);
    List<LogDescription> logs = callForAllLogs(logCount, successor::describeLog);
    // A client would stop sending without a quorum, and running peers would receive relays.
    sendSignal("STOP", args[2]);
    sendSignal("STOP", args[3]);
    int version = Release.CURRENT.maxFeatureLevel();
    sendMessage(socket, new Hello(version, version, Hello.ANY_CLUSTER, "", TrafficClass.APPEND));
    for (LogDescription log : logs) {
      var segment = log.segments().getLast();
      var id =
          new QuorumLogId(
              LogName.of(log.name()), segment.partition(), segment.epoch(), segment.ordinal());
      var records = RecordBatch.create(id, 0, payloads);
      sendMessage(socket, new Append(id, id.epoch(), Position.ZERO, Long.MAX_VALUE, records));
    }
    sendSignal("CONT", args[2]);
    long startNanos = System.nanoTime();
    List<LogWriter> writers = callForAllLogs(logCount, successor::openWriter);
    IO.println(
        "{\"allWritableMs\": %d, \"recoveredRecordCount\": %d}"
            .formatted(
                (System.nanoTime() - startNanos) / 1_000_000,
                writers.stream().mapToLong(LogWriter::getCommittedEndSequence).sum()));
  } finally {
    sendSignal("CONT", args[2]);
    sendSignal("CONT", args[3]);
  }
}

<T> List<T> callForAllLogs(int logCount, Function<String, CompletableFuture<T>> call) {
  var results = IntStream.range(0, logCount).mapToObj(index -> call.apply("log-" + index)).toList();
  return results.stream().map(CompletableFuture::join).toList();
}

void sendMessage(Socket socket, Message message) throws IOException {
  socket.getOutputStream().write(Wire.encode(out -> Frames.writeFrame(out, 0, message)));
}

void sendSignal(String signal, String pid) throws Exception {
  new ProcessBuilder("sh", "-c", "kill -" + signal + " " + Long.parseLong(pid)).start().waitFor();
}
