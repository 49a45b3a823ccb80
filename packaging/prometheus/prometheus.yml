# Write servers.json with: hearthcast targets --cluster DIR > servers.json
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: hearthcast
    file_sd_configs:
      - files: [servers*.json]

  # A sample of boxes that run with --metrics. Homes come and go, so no rule pages for one of them.
  - job_name: hearthcast-homes
    file_sd_configs:
      - files: [homes*.json]
