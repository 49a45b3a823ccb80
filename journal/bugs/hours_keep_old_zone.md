# `--hours` kept the time zone in which the box started

**How it showed.** 75 s after its host went from UTC to Tokyo, eight hours past its hours, a box still offered 4 slots.

**Cause.** The JDK reads the zone once.

**Fix.** `HostClock` has the JDK look again every 10 s, off the network thread. The month of `--monthly-gb` goes by the same clock, and `Usage` already copes with a calendar that jumps.

**A way not taken.** Reading the link `/etc/localtime` is shorter, but small devices and containers have a copy of the zone's file there, which the JDK can name and a link cannot.

**Tests.** `HostClockTest`.
