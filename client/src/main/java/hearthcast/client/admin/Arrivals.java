package hearthcast.client.admin;

import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicBoolean;

/** Notices that more of a reply has come, which tells a slow server from a silent one. */
final class Arrivals<T> implements HttpResponse.BodyHandler<T> {
    private final HttpResponse.BodyHandler<T> reader;
    private final Runnable listener;
    private final AtomicBoolean any = new AtomicBoolean();

    Arrivals(HttpResponse.BodyHandler<T> reader, Runnable listener) {
        this.listener = listener;
        this.reader = reader;
    }

    /** Whether anything has come since the last call. */
    boolean takeAny() {
        return any.getAndSet(false);
    }

    @Override
    public HttpResponse.BodySubscriber<T> apply(HttpResponse.ResponseInfo head) {
        any.set(true);
        listener.run();
        HttpResponse.BodySubscriber<T> body = reader.apply(head);
        return new HttpResponse.BodySubscriber<>() {
            @Override
            public CompletionStage<T> getBody() {
                return body.getBody();
            }

            @Override
            public void onSubscribe(Flow.Subscription subscription) {
                body.onSubscribe(subscription);
            }

            @Override
            public void onNext(List<ByteBuffer> bytes) {
                any.set(true);
                listener.run();
                body.onNext(bytes);
            }

            @Override
            public void onError(Throwable failure) {
                body.onError(failure);
            }

            @Override
            public void onComplete() {
                body.onComplete();
            }
        };
    }
}
