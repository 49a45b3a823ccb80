package hearthcast.server.scheduler;

import hearthcast.BadInput;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.daemon.admin.AdminRequest;

/** Range checks for the admin routes' numbers. */
public final class Arguments {
    private Arguments() {}

    public static int title(AdminRequest request) {
        return upTo(request, "title", SegmentKey.MAX_TITLES - 1);
    }

    public static int upTo(AdminRequest request, String name, int most) {
        long number = request.number(name);
        if (number < 0 || number > most) {
            throw new BadInput("'" + name + "' must be from 0 to " + most);
        }
        return (int) number;
    }
}
