/** The HTTP server on a home that gives an unmodified player the titles, from verified segments. */
@NullMarked
package hearthcast.box.gateway;

import org.jspecify.annotations.NullMarked;
