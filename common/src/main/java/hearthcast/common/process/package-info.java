/** Child processes, their flags and ports, and what a process holds open. */
@NullMarked
package hearthcast.common.process;

import org.jspecify.annotations.NullMarked;
