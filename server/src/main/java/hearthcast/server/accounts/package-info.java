/** The tokens with which devices enrol, and the subscribers to whom they belong. */
@NullMarked
package hearthcast.server.accounts;

import org.jspecify.annotations.NullMarked;
