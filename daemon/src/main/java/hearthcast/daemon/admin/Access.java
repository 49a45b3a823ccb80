package hearthcast.daemon.admin;

/** Who may call a route. */
public enum Access {
    ANYONE,
    /** The holder of the cluster's server certificate, or of the admin token. */
    SERVER,
    /** The holder of the admin token. */
    ADMIN
}
