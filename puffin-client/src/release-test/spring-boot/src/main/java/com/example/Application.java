package com.example;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.micrometer.PuffinMeterBinder;
import java.nio.file.Path;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;

/**
 * Appends and reads a record over TLS while a Netty web server runs in the same JVM, and prints
 * which native libraries have loaded and the latency histogram's last bucket. Arguments:
 * endpoints, identity file, authority file.
 */
@SpringBootApplication
public class Application {
  public static void main(String[] arguments) {
    Path identityFile = Path.of(arguments[1]);
    try (var context = SpringApplication.run(Application.class);
        PuffinClient client =
            PuffinClient.createBuilder(arguments[0])
                .setTlsFiles(identityFile, identityFile, Path.of(arguments[2]))
                .build()) {
      var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
      new PuffinMeterBinder(client).bindTo(registry);
      byte[] payload = "payment".getBytes(UTF_8);
      var writer = client.openWriter("spring").join();
      long sequence = writer.appendRecord(payload).join();
      // The I/O thread records the latency after it completes the append, and before it closes.
      writer.close();
      writer.waitForTermination().join();
      LogRecord record =
          client.openReader("spring").readRecords(sequence, sequence + 1, 1024).join().get(0);
      System.out.printf(
          "%s applicationEpoll=%s clientEpoll=%s clientBoringSsl=%s%n",
          new String(record.payload(), UTF_8),
          io.netty.channel.epoll.Epoll.isAvailable(),
          io.puffinwal.shaded.io.netty.channel.epoll.Epoll.isAvailable(),
          io.puffinwal.shaded.io.netty.handler.ssl.OpenSsl.isAvailable());
      registry.scrape().lines().filter(line -> line.contains("+Inf")).forEach(System.out::println);
    }
  }
}
