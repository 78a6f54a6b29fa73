# An application written from the manual

## Problem

The repository's tests share its class path and are written with knowledge of the sources. They cannot show whether the manual and the
published artifacts are sufficient for consumers, limits and the blocking client.

## Method

A separate Maven project, compiled with `--release 17` and an empty cache, used only the output of `bin/package`. Its six tests were written by a model from
the manual and the client's public signatures, without the sources. They ran on JDK 25 against `local start --tls` from the archive. The principals
for `write` and `consume` were added by a reload. All six passed on their first run; nothing was timed.

| Feature | Result |
|---|---|
| A consumer is closed while new owners append and truncate twice, in 200 old and 100 new logs | It received all 40,000 records once, in order and with the expected bytes |
| `consumer list`, `describe` and `drop`; `log top` | Showed the 30,000 held records, their consumer and the writer's principal. The drop stopped the running instance |
| A limit of 4 MiB, added and then raised without a restart | The log was refused at 4.2 MiB while another committed. Its pending append then committed at its sequence |
| Callback executor of eight threads; blocking append; replay iterator | 500 callbacks ran in order, and the last made a blocking append. The next owner replayed all 501 records |
| `verifyOwnership` | Succeeded before a takeover, and failed with `FencedException` directly after it |
| A tail starts while the cluster is stopped | It outlasted the operation timeout, and delivered after the restart |
| An unknown zone | Opens and queries failed with the valid zones |
| Test kit | Forced both unknown outcomes, a lost majority and fencing. A consumer then saw only the committed records |
| Micrometer binder | The counter and the histogram both counted 501 appends |

## Gaps in the manual

The trial found no product fault. The manual lacked these facts, and now has them:

- how a Maven project declares the published repository;
- how an application gets a certificate and rights on a local TLS cluster;
- the accessors of `LogRecord` and `LogPage`, and the parameters of `AppendCallback` and `setTlsFiles`;
- where an alert gets a consumer's lag.

## A fresh clone

With an empty Maven cache, `bin/puffin demo` built and passed in 59 s on 12 shared cores.

`bin/test --fast` on two cores had not finished the simulation module after 130 s, twice. With 16 further classes tagged `slow`, it took 171 s
from a clean checkout and 136 s when already compiled, on two shared cores. That misses the target of two minutes. The CPU times were 272 and 227 s.
