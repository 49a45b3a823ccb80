/** The build step that rewrites the box's classes for older platforms. It is not shipped. */
@NullMarked
package hearthcast.backport.tool;

import org.jspecify.annotations.NullMarked;
