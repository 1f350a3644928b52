name: support
config-version: 2
profile: support
flags:
  send_anonymous_usage_stats: false

models:
  +pre-hook: SET model_hedging = off
