package hearthcast.client.admin;

import hearthcast.client.admin.HttpCaller.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes in one reply, on its connection's thread. */
abstract class ReplyReader<T> {
    final CompletableFuture<Outcome<T>> outcome = new CompletableFuture<>();

    private @Nullable Runnable hangUp;
    private boolean isAbandoned;

    ReplyReader() {
        var _ = outcome.whenComplete((_, problem) -> {
            if (problem != null) {
                abandon();
            }
        });
    }

    abstract void onHead(HttpResponse head, Channel channel) throws IOException;

    /** Valid only during the call. */
    abstract void onContent(ByteBuf bytes) throws IOException;

    abstract void onEnd();

    /** From any thread. */
    void onFailure(Throwable problem) {
        outcome.completeExceptionally(problem);
    }

    /** Says how to end the connection that now serves it, if nobody wants the reply. */
    final synchronized void onAbandoned(Runnable task) {
        hangUp = task;
        if (isAbandoned) {
            task.run();
        }
    }

    /** Whether its connection is unharmed, and may go to another call. */
    final synchronized boolean letGo() {
        hangUp = null;
        return !isAbandoned;
    }

    /** From any thread. */
    final synchronized void abandon() {
        isAbandoned = true;
        if (hangUp != null) {
            hangUp.run();
        }
    }
}
