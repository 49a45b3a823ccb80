/** What the bytes of a package's files are, by their structure alone. It reads nothing itself, and throws on no input. */
@NullMarked
package hearthcast.origin.format;

import org.jspecify.annotations.NullMarked;
