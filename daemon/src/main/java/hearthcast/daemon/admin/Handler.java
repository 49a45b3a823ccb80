package hearthcast.daemon.admin;

import java.io.IOException;

/** Answers a request, and may block. {@code BadInput} becomes status 400, and an {@link IOException} 503. */
public interface Handler {
    AdminReply handle(AdminRequest request) throws IOException, InterruptedException;
}
