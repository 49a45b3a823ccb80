# The gateway closed connections without an answer

**Found by** model testers of players and of what surrounds the programs. Covers pipelined_requests_dropped and half_close_gets_no_answer.

**How it showed.** Forty pipelined requests got no answer at all, and nor did a client that closed its sending side after its request.

**Cause.** `PlayerConnection` dropped the connection, with the answers under way, when too many heads waited. Netty closed it at the end of its input.

**Fix.** The requests that were taken are answered, and the next gets 503 with `Connection: close`. Later input is read and discarded, or the close would reset the answers. Merely ceasing to read would not bound memory, since one read can hold thousands of heads. After a half close the connection ends once all is answered.

**Test.** `GatewayLimitsTest.pipelinedRequestsAreAnsweredUpToOneThatIsRefused` and `aClientThatClosesItsSendingSideIsAnswered`.

**Cost.** A player that has gone looks the same as a half close, so its request may be tried for its remaining seconds. Browsers and ffmpeg, which abandon requests at every seek and never half close, are still dropped at once.
