package hearthcast.client.admin;

import hearthcast.BadInput;

/** One server does not accept the caller's token or certificate. While that is being replaced, another may. */
public final class Unauthorized extends BadInput {
    private static final long serialVersionUID = 1L;

    public Unauthorized(String message) {
        super(message);
    }
}
