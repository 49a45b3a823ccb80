/** Signs segments, stores them at the origins, and lists titles with control. */
@NullMarked
package hearthcast.publisher.upload;

import org.jspecify.annotations.NullMarked;
