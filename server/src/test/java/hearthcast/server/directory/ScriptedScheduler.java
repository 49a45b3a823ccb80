package hearthcast.server.directory;

import hearthcast.client.cluster.Rotation;
import hearthcast.client.directory.DirectoryOffer;
import hearthcast.client.directory.ExcerptQuery;
import hearthcast.client.directory.ExcerptReply;
import hearthcast.client.directory.ExcerptSource;
import hearthcast.client.directory.Listing;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.Listener;
import java.util.List;

/** A scheduler that offers homes whatever the test gives it: the root of one listing, and perhaps the titles of another. */
record ScriptedScheduler(
        Listing signed, Listing titles, long pollAfterMs, List<Rotation> rotations, long uncheckedMs, long calendarMs) {
    void serve(Listener port, Runnable onPoll) {
        ExcerptSource source = new ExcerptSource(titles, null);
        port.route(
                "GET",
                DirectoryOffer.PART,
                Access.ANYONE,
                0,
                request -> AdminReply.bytes(source.parts().get(request.query("hash"))));
        port.route("GET", ExcerptReply.POLL, Access.ANYONE, 0, request -> {
            onPoll.run();
            String asked = request.optional(ExcerptQuery.PARAMETER);
            byte[] tree = source.answer(
                    asked == null ? ExcerptQuery.NOTHING : ExcerptQuery.parse(asked), request.number("after"));
            var offer =
                    new DirectoryOffer(signed.head().root(), pollAfterMs, rotations, false, uncheckedMs, calendarMs);
            return AdminReply.bytes(new ExcerptReply(offer, signed.version(), false, false, tree).toBytes());
        });
    }
}
