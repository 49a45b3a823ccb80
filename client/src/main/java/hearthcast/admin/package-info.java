/** The HTTP that servers use among themselves and with operators: routes, health checks and metrics. */
@NullMarked
package hearthcast.admin;

import org.jspecify.annotations.NullMarked;
