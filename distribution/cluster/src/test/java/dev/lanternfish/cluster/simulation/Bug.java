package dev.lanternfish.cluster.simulation;

/** A mistake planted around the real code, to show that the checks would notice. */
enum Bug {
  NONE,
  /** Permits cool from the send, as if that were the arrival. */
  COOL_FROM_SEND,
  /** The kernel keeps trying to deliver a request for as long as a cut lasts. */
  NO_DELIVERY_TIMEOUT,
  /** An owner goes on sending after its lease has ended. */
  ENDLESS_QUOTA_LEASE,
  /** An owner counts its lease from when the renewal came, not from when it asked. */
  QUOTA_LEASE_FROM_RECEIPT,
  /** Likewise for the holder of a statement's lease. */
  STATEMENT_LEASE_FROM_RECEIPT,
  /** An owner does not report the permits that are still cooling. */
  COOLING_NOT_REPORTED,
  /** A permit is not charged for tokens beyond its estimate. */
  SETTLES_ONLY_DOWN,
  /** A permit gives back tokens that the gateway did count. */
  SETTLES_TOO_LOW,
  /** A leader that is left with a minority prolongs its hold. */
  ONE_VOTE_IS_A_MAJORITY,
  /** A new leader takes the old one's hold to end soon, however few voters it has heard. */
  SUCCESSOR_DOES_NOT_WAIT_FOR_VOTERS,
  /** ALTER GATEWAY returns at its commit. */
  ALTER_RETURNS_EARLY,
  /** The store lets a second writer win the same number. */
  TWO_WINNERS,
  /** A write whose reply was lost is taken to have failed. */
  UNCLEAR_WRITE_IS_FAILURE
}
