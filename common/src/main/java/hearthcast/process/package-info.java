/** Runs this program's roles as child processes that cannot outlive their parent. */
@NullMarked
package hearthcast.process;

import org.jspecify.annotations.NullMarked;
