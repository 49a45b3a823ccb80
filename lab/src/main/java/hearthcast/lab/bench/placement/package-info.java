/** {@code bench placement}: a real scheduler under a fixed rate of real datagrams, with every answer checked. */
@NullMarked
package hearthcast.lab.bench.placement;

import org.jspecify.annotations.NullMarked;
