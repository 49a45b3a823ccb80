package hearthcast.daemon.admin;

import hearthcast.protocol.message.Router;
import java.util.List;

/** The kinds of router, as metrics and commands name them. */
public final class RouterLabel {
    public static final String NAME = "router";
    public static final List<Router> KINDS =
            List.of(Router.OPEN, Router.RESTRICTED, Router.PORT_RESTRICTED, Router.SYMMETRIC);

    private RouterLabel() {}

    public static String of(Router router) {
        return switch (router) {
            case OPEN -> "open";
            case RESTRICTED -> "restricted";
            case PORT_RESTRICTED, NULL_VAL -> "port_restricted";
            case SYMMETRIC -> "symmetric";
        };
    }
}
