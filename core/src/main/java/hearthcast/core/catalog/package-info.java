/** What is published, where it is kept, and which servers exist. */
@NullMarked
package hearthcast.core.catalog;

import org.jspecify.annotations.NullMarked;
