/** What a server remembers about each of millions of homes, to refuse replays and to keep allowances. */
@NullMarked
package hearthcast.core.guard;

import org.jspecify.annotations.NullMarked;
