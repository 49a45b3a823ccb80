/** Reading a service's own store or CDN over HTTP, for the publisher and for origins that stand in front of it. */
@NullMarked
package hearthcast.origin.source;

import org.jspecify.annotations.NullMarked;
