package hearthcast.client.directory;

import hearthcast.protocol.auth.Key;

/** The master key of an epoch that lets nobody in any more, but under which boxes may still hold receipts. */
public record RetiredKey(int epoch, Key master, long retiredAtMs) {}
