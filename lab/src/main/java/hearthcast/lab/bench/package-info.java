/** Benchmarks, each of which loads real server processes from this one. */
@NullMarked
package hearthcast.lab.bench;

import org.jspecify.annotations.NullMarked;
