/** The HTTP port of a server or a box: routes, health checks and metrics. */
@NullMarked
package hearthcast.daemon.admin;

import org.jspecify.annotations.NullMarked;
